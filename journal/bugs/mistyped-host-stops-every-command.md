# A mistyped host stopped every command

Found by an independent model that tested the operator's commands. After `add --host fd07:1:5`, even `move` and `retire` failed.

**Cause.** A pattern let through anything that looked like an IPv6 address, and the URL made from it could not be parsed.

**Fix.** `ipaddress` judges addresses, and a name must have proper labels. A folder that already holds a bad host treats it as none, so `move` mends it. This costs nothing.

**Test.** The first two in `tests/admin/test_hosts.py`.

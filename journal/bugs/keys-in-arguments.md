# Keys could be read from a process's arguments

Independent models that reviewed the code found both. `demo` gave its browser the map's address with the operator key, and `--key` stayed visible for as long as its command ran.

**Fix.** The browser gets a link on loopback that redirects once. A private file would be safer, since another user could race for the link, but a browser in a snap cannot read one.
A command with `--key` starts itself again with the key in its environment. That costs one more start of Python, during which the key is still visible.

**Test.** `tests/admin/test_keys_in_arguments.py`.

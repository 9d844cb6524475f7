# Joined tables were read by the first header

An independent model that tested the readers found it: 30 kn at 010 for 10 kn at 030, with exit 0. A units row of `UTC+2` was ignored.

**Cause.** A second header was just an unreadable row. Every unit was checked but the time's.

**Fix.** Both are refused. A header that is only repeated is still passed over.

**Tests.** `test_joined_tables_are_read_only_if_their_headers_agree`, `test_a_zone_in_the_row_of_units_is_not_ignored`.

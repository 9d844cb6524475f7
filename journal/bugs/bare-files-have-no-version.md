# The CSV and the bare GeoJSON had no version

The brief says that every query returns a version vector. An independent model that listed the promises found that the manual said so only of JSON replies.
A caller that fetched a file at one craft, and read on at another, had no token to keep it from going backwards.

Both files now have the digest in a header. The token is sent only to a caller that sent one: it takes 2 to 4 kB at 300 craft, and proxies
refuse long headers, so sending it always could break downloads that work.

The test is `test_a_bare_file_says_which_version_it_shows` in `tests/node/test_never_backwards.py`.

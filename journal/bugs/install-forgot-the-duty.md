# `install` forgot the duty, and kept what it should not

Found by an independent model that tested the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The manual's recipe for raw frames removed `--duty`, so the craft broke its lawful limit | `--node` replaced all options, though the manual said that the others stay | It replaces only those that it names |
| An upgrade exited 0, and the service could never start | Only the options that were given were checked | The command checks the words that each service will get, with files looked up on the card |
| A cleared clone advertised the first craft's address, and its feeder sent there | `/etc/default` was never looked at | Addresses of the earlier craft are dropped and named. So is a moved craft's old host |

Naming `/etc/default` among the things to delete would have been shorter, but would lose the duty again.

**Cost.** `--node` no longer takes an option away by leaving it out. `--node ''` takes all away, and so does editing the file.

**Tests.** `tests/admin/test_installing.py`. One of them is for a mistake in these checks that a second independent model found: they also judged the caller's own `WAKEMAP_CA`.

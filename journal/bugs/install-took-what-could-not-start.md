# `install` took options that could not start

**Found by** an independent model that tested the operator's tools, and by another that tried outside formats.

**Symptom.** `install` reported success with an address that had no port, a relative path, a wrong `--sender`, or a feeder with `--craft`. The service then exited for ever. It also took `lost+found` for another craft's data, and a repeat after a failure enabled no feeder.

**Cause.** It only parsed the options, in the caller's folder. A bundle on the card passed for a finished installation.

**Fix.** Addresses and senders go through the services' own parsers, and a path must be whole and outside the folders that the services cannot see. The units come last, so they tell whether an installation has finished.

**Test.** `admin/test_installing.py`.

# The guide's own steps were unsafe

Found by two independent models that read the manual of 0.7.0.

| Step | What went wrong | Now |
|---|---|---|
| `tar` of a bundle or of data | Other users could read the secrets, and the archive stayed behind | It runs under `umask 077`, and the archive is moved |
| The same `tar` after a lost disk | It held the first data folder, so the craft claimed never to have saved | The step empties that folder, and so is right both times |
| `iw`, `ip` and `sysctl` for a radio | A reboot undid them | `wakemap-radio@.service` repeats them whenever the interface appears |
| Both units | They awaited `network-online.target`, so a boot out of coverage recorded nothing until that timed out | They start at once. A craft already copes with names and addresses that come late |
| `sim` on a new fleet | Made-up vessels stayed in the real map | The guide uses a trial fleet. `sim` and `bench` ask before they write to a fleet with hosts, even an empty one |
| `retire --stolen` | The API keys that the craft had seen still worked | The command prints how to replace them. Doing so by itself would stop every sensor |

**Cost.** A script that runs `sim` on a fleet with hosts needs `--yes`.

**Test.** `tests/admin/test_guide.py` runs the guide's `tar` step twice, and `sim`. No unit has run under systemd itself: the radio's has only passed `systemd-analyze verify`.

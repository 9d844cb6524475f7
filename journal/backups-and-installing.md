# Backups of a running craft, and one command to install

## Backups

A backup stopped the craft, and a restore was four commands, of which none marked the folder.

| Option | Verdict |
|---|---|
| Copy the files while it runs | Not built. The ledger is a locked database with four journals, and no order of copying gives one commit's state |
| The craft writes a second folder, which is then packed | Not built. It needs as much room again on a small card, where a full disk stops the saves |
| **The craft sends its records over the API** | Chosen. It has the ledger in memory, and a backup should leave the machine anyway |

The craft packs a checkpoint, waits until all that it had written by then is on its disk, and then copies the ledger's records. The shelf follows, 256 keys at a time, since a long read would hold up the write that empties its log.
In that order each part has what the one before refers to. The shelf's stamps are left out, so the restored craft checks its pages again. The storms already restore ledgers and checkpoints of different ages.

We first meant to give the file to any operator key. But a ledger has the last rows in full, and a radio's keys. Asking for the authority's signature would have put the signing keys into a nightly job.
So the file is encrypted (at first under the bundles' secret, [which a thief has too](bugs/a-thiefs-bundle-opened-backups.md)), in numbered parts, and either API key may fetch it. That also finds any damage, and a missing end. `backup` itself can check only that the end is there.

`restore` writes `restored` before the ledger. The ledger also names a canary that the new folder lacks, so the craft knows that it is a copy even if the mark is deleted. It refuses a folder that has a ledger, since putting an old copy over a good disk makes a bad one.

One backup of a station brings back the counts of a fleet that has lost every disk (`tests/admin/test_backups.py`).

## Installing

A craft took twelve commands as root, and three more for its feeder. `wakemap install` replaces them. It leaves users and owners to `systemd-sysusers` and `systemd-tmpfiles`, and each of those and `systemctl` takes `--root`, so tests install onto a folder.

| Danger | What it does |
|---|---|
| Cloned cards share a host name, so they pass for one machine and no save has enough disks | The unit gives `--machine` the craft's name |
| The feeder reached its craft by the fleet's name for it. That fails out of reach of DNS, and a clone would feed the original | It uses `NAME.craft.localhost`. The client connects to loopback, and checks the certificate for the craft's name, which each has had all along |
| An archive is used twice, so that a lost disk passes for a new one | It deletes the archive. It also ignores first data on a machine that has had that craft |
| A card is cloned from an installed craft, and gets another | It refuses, and names the folders. It cannot tell the clone from the original, whose backlog may be the only copy |

Two other ways to reach the craft lost. `localhost` in each certificate would need `browser.pem` to vouch for that name. A line in `/etc/hosts` is undone by cloud-init at the next boot.

## What was tried

`benchmarks/deployed/week.py` runs the manual's own commands on five machines made of namespaces, with a stand-in for `systemctl`. It installed five craft, backed two up under load, restored four after all had lost their disks, and ended with exactly the week's 163,756 rows.
Its first run failed at the last stage, since the live feeder's watches went on while the craft were compared. It now stops the feeder first.

`tests/admin/test_units.py` runs the installed units under their restrictions, with one host name for all machines, and then a new one at each start.

No real systemd has started them, and no container engine was at hand. Of `deploy/Containerfile`, the two `pip` commands were run by hand. Three craft and a station then ran from unpacked archives, under its user id.

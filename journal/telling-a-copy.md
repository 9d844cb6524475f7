# Telling a copy by one file

## The problem

A craft that boots from an old copy of its folder must catch up before it answers a read. Release 0.6.0 had five rules for telling one, on the
inode numbers and three times of several files, and a file for each save. A review found it wrong both ways:

| Case | 0.6.0 | Cause |
|---|---|---|
| exFAT, mounted again | A copy, so reads awaited every craft after each reboot | FAT invents inode numbers |
| `chown -R` without times of birth (f2fs, ext4 with small inodes) | A copy | The time of the last change stood in for the birth |
| A btrfs snapshot | Not noticed | It keeps inodes and all times |

## One rule

Each commit names an empty file, its *canary*, and the canary before it is replaced once the commit is durable. A copy then names a file that no
longer exists, whether it came back as a new folder, in place, or in place with `--delete`. The time of the last change plays no part.

A file is named by its inode's generation, its btrfs subvolume, and its times of birth and of writing, as far as the file system has them.

| Option | Verdict |
|---|---|
| Make the canary just before its commit | A power cut could take the file and leave the commit, and so fake a copy. Preventing that costs a second `fsync` for each commit |
| Make them ahead, and delete each when it is spent | A file would vanish every second, which fails a backup that has listed it |
| **A ring of 64, each replaced when spent, with the folder synced twice a lap** | Chosen |
| `f_fsid` for the subvolume | On XFS, f2fs and FAT it is the device's number, which a reboot may change |
| Equal times | FAT rounds a time down as the file leaves the cache, so only a *later* time counts. This is from reading the driver: only the FUSE one was run |

`tests/node/test_place.py` runs it on images of exFAT, btrfs and ext4 with small inodes. This kernel has no f2fs.

## What is left

A rollback that brings the canary back too leaves nothing to tell: an image of the device, a ZFS rollback, a volume that was not mounted for a while,
or `cp -a` where the file system has neither generations nor births. At first so did a power cut that undid the last few replacements, followed by a
copy from those very seconds that was written in place. [A sync before each `saved`](the-last-losses.md#images-that-060-noticed) ended that.

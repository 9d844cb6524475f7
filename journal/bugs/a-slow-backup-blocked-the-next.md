# A slow backup blocked the next

Found by an independent model that tested the operator's tools. While 1.5 MB crossed 64 kbit/s, a second backup got no reply for 60 s, said that the craft "broke off", and tried no other.

**Cause.** One lock bounded the memory of backups, and was held while the caller read.

**Fix.** A member sends two at a time, and refuses a third at once. The command then tries two more members. It never takes a craft in a station's place, since that has less of the past. The second backup now takes 4 s.

**Cost.** Two checkpoints may be in memory at once, for one before. Spooling to the disk would have needed room on a small card.

**Tests.** `test_a_slow_backup_holds_up_no_other_and_a_third_is_refused_at_once` and `test_a_backup_goes_on_to_another_craft`, in `tests/admin/test_backups.py`.

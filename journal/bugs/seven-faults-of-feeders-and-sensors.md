# Seven faults of feeders and sensors

Two independent models that tested the clients and feeders found them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A week was accepted, though another ledger had fed five minutes of it | The craft were asked about a sample of 2,000 rows | One craft is also asked about every row between the first and the last file that it knows | `feeder/test_coverage.py` |
| A kill just after the start, on a slow card, lost 41 reports that had been read | The port was read before the backlog was made | It is opened afterwards | `feeder/test_one_text.py` |
| A serial port that was busy for a moment was never read again: 92 of 743 reports were saved | That error ended the source, and the feeder then waited for its backlog | It says who has the port, and tries again each second | `readers/test_ports.py` |
| A radar at the wrong `--baud` halved a lane that another radar watched | Noise counted as a sign that it ran | Only a sentence, a frame or a table's line does | `readers/test_ports.py` |
| A live feeder never reached a fleet that was made anew, though its `ca.pem` had been replaced | It read the authorities once | It reads the file again when a certificate fails, and adds those with a new key | `admin/test_trust.py` |
| After a boot without a battery, all 501 rows of yesterday's backlog were dated today | Its age was worked out once, ten seconds before the clock was set | A batch from an earlier boot keeps that boot's stamp, and its age is worked out for each call | `feeder/test_bad_disks.py` |
| At a craft with `--max-rows 100`, `Sensor.send` called all 400 rows invalid | It always cut at 200 | It halves a batch that is too large, and keeps that size | `client/test_handing_over.py` |

**Left.** A backlog that is saved before the clock is set is still misdated. `Sensor.submit` cuts its batches before any craft has answered, so it knows a smaller size only after a `send`.

# An old file lowered a young lane's present

An independent model found it. For a minute or two after a file of other water, a live lane of 20 read 15 by the coarse bodies, as in 0.7.0.

**Cause.** A pulse is faded vessel time over what the stream's *whole* watch would come to, if unbroken. In a young stream both grow alike, so the pulse is steady, and may wait for up to three dead-bands.
After a file's hours the divisor is full, and the pulse grows with the sensor's own watch. A review then sent the longer stay with the older pulse: 37 s with that of 21 s.

**Fix, in part.** While a stream has a file's stay, and its other stays come to under five minutes, each review sends the pulses of traffic as they are. Owners of AIS squares already did so.
Over the first 100 s, the lane now reads 19.1 to 21.1, for 15.4 to 21.6. In the seventh minute the dead-band still lets it reach 18.0. No other stream's bodies change.

**Still open.** It takes no file. A sensor that has watched for 15 minutes, and comes back after ten hours, reads 16.8 for 20 in its fourth minute. After a break of ten minutes the least is 18.7.
[A patch](../patches/pulses-that-keep-up-after-a-break.patch) has the general rule in place of this one: the stays' faded seconds are under 0.63 of an unbroken watch's. The least is then 19.5, and the file's case is as above.
It was not taken, since it changes the bodies of every craft that has been off, and perhaps always those of a sensor with a broken watch. Its radio bytes were not measured.

**Cost.** A few changed integers at each review, in those five minutes.

**Test.** `tests/model/test_file_beside_a_sensor.py`. Its expected failure is the night's break.

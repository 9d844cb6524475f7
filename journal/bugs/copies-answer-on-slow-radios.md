# Two copies answer reads on slow radios

An independent model that tested saving found this. It is still open.

**How it showed.** A cloned card ran among nine craft in a line, at 64 kbit/s with 10% loss. Both copies answered 3 to 5% of reads, without one or two of the other's saved batches.

**Cause.** A craft takes its copy for gone after 5 s without a rival card, and knows one only by three rivals in 20 s. On that line the two cards answer each other more slowly, so a roll call ends in between.

| Attempt | Reads that lacked a batch | Agreement after the copy stopped |
|---|---|---|
| Both times stretch with the radio's beat | 24 of 938 | 7 s |
| Three rivals in 60 s, and gone after twice their longest gap ([the patch](../patches/copies-on-slow-radios.patch)) | 14 of 954 | 34 s |

Neither is in the release. A roll call can end before the third rival has come, so no timing will do. The lead is that each answer should name the newest card of the caller that its craft has, and that the copy's neighbours answer only once it has had time to outbid.

# A hub took no further link

One cause and one fix with [the hub that left craft behind](hub-of-many-leaves-them-behind.md).

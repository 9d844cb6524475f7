# Three of five voters are not enough

An independent model that tested the core found that the manual's "most voters" was wrong for odd numbers. The manual now
gives the true number. The wait stays: [we shortened it, and undid that](../waits.md).

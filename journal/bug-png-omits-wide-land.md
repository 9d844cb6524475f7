# The PNG left out land that goes round the world

See [the account of coastlines](bug-coastline-speck-breaks-reads.md).

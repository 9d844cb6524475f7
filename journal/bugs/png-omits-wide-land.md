# The PNG left out land that goes round the world

See [the account of coastlines](coastline-speck-breaks-reads.md).

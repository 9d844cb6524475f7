# A power cut hid batches that had been read

See [reads that went backwards](bug-restart-reads-go-backwards.md).

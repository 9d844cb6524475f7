# A power cut hid batches that had been read

See [reads that went backwards](restart-reads-go-backwards.md).

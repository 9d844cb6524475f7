# A full disk hung the call for a feed

See [One full disk held up other craft](full-keeper-leaves-batch-pending.md).

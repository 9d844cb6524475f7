# A full disk blocked a roll call

See [One full disk held up other craft](full-keeper-leaves-batch-pending.md).

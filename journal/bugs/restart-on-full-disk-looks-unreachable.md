# A craft that booted on a full disk seemed unreachable

See [One full disk held up other craft](full-keeper-leaves-batch-pending.md).

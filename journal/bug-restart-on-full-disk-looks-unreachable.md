# A craft that booted on a full disk seemed unreachable

See [One full disk held up other craft](bug-full-keeper-leaves-batch-pending.md).

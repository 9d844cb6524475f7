# A GPS gap misplaced undated radar targets

See [rows that were misdated or misplaced](check-inputs.md).

# Two receivers with two clocks doubled reports

See [rows that were misdated or misplaced](bug-check-inputs.md).

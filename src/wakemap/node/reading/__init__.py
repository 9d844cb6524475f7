"""The read service: which reads may be answered, from which map, and in what shape. No HTTP."""

# Damage ended a running craft

See [damage that stopped a craft](bug-bad-sector-stops-craft.md).

# Damage ended a running craft

See [damage that stopped a craft](bad-sector-stops-craft.md).

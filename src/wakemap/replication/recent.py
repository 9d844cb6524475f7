"""Tables that keep only their newest entries."""


def remember(table: dict, key: object, value: object, most: int) -> None:
    table.pop(key, None)
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]


def since(times: dict[int, float], first: float) -> dict[int, float]:
    return {key: at for key, at in times.items() if at > first}

import pytest
from msgspec import inspect

from wakemap.client import shapes
from wakemap.node import shapes as served


def as_json(kind):
    """What is left of a type once it has been through JSON."""
    match kind:
        case inspect.Metadata():
            return as_json(kind.type)
        case inspect.StructType() | inspect.TypedDictType():
            tag = {kind.tag_field: (kind.tag,)} if getattr(kind, "tag", None) else {}
            return tag | {field.encode_name: as_json(field.type) for field in kind.fields}
        case inspect.CollectionType():
            return [as_json(kind.item_type)]
        case inspect.TupleType():
            return [as_json(kind.item_types[0])]
        case inspect.DictType():
            return {str: as_json(kind.value_type)}
        case inspect.UnionType():
            return tuple(map(as_json, kind.types))
        case inspect.LiteralType():
            return kind.values
    return type(kind)


@pytest.mark.parametrize("name", ["Status", "Patterns", "OnePattern", "Point", "Points", "Flows"])
def test_the_clients_types_are_those_that_a_craft_sends(name):
    ours, theirs = (as_json(inspect.type_info(getattr(each, name))) for each in (shapes, served))
    assert ours == theirs, "make the same change in client/shapes.py"

import pytest
from sqlalchemy.testing.suite import *


@pytest.fixture(autouse=True)
def skip_schemas(request):
    """These tests use a schema without asking whether there are any."""
    parameters = getattr(getattr(request.node, "callspec", None), "params", {})
    if parameters.get("use_schema") or parameters.get("use_schema_fixture"):
        pytest.skip("a schema would need ATTACH")

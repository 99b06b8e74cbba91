"""A URL is not taken for a folder."""

from pathlib import Path

import logstep
import pytest


@pytest.mark.parametrize(
    ("output", "state"),
    [("s3://bucket/out", None), (Path("gs://bucket/out"), None), ("out", "s3://bucket/state")],
)
def test_a_url_is_refused_as_the_output_or_the_state(output, state):
    with pytest.raises(ValueError, match="is a URL"):
        logstep.Job(output, state=state)

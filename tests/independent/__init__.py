"""A second check of the promises, which shares no recorder, client or rule with `wakemap chaos`.

    PYTHONPATH=tests python -m independent run tour OUT --craft 40 --radio
    PYTHONPATH=tests python -m independent check OUT

journal/independent-check.md lists the promises, and every run.
"""

"""Runs the Python of docs/guide/python.md. Each block must print the text that follows it."""

import re

import pytest

from cluster import CHECKOUT, Cluster


def test_the_examples(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    page = (CHECKOUT / "docs/guide/python.md").read_text()
    urls = iter(cluster.urls)
    page = re.sub(r"http://127.0.0.1:\d+", lambda _: next(urls), page)
    examples = re.findall(r"```python\n(.*?)```\n(?:\n```text\n(.*?)```)?", page, re.DOTALL)
    assert len(examples) > 5
    monkeypatch.chdir(cluster.folder.parent)
    names: dict[str, object] = {}
    for code, printed in examples:
        exec(code, names)
        assert capsys.readouterr().out == printed

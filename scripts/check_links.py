#!/usr/bin/python3
"""Fails if a page links to a missing file or heading, or any file names a missing page of docs/ or journal/."""
import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token


def git(*words: str) -> list[str]:
    return subprocess.check_output(["git", *words], text=True).splitlines()


@cache
def parse(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text())


def anchors(page: Path) -> set[str]:
    tokens = parse(page)
    headings = (text.content for opening, text in zip(tokens, tokens[1:]) if opening.type == "heading_open")
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links() -> Iterator[tuple[str, Path, str]]:
    """Yields the file that has each link, the folder from which it starts, and the link."""
    for name in git("ls-files", "*.md"):
        for block in parse(Path(name)):
            for token in block.children or []:
                if link := token.attrs.get("href") or token.attrs.get("src"):
                    yield name, Path(name).parent, str(link)
    for line in git("grep", "-IoE", r"\b(docs|journal)/[A-Za-z0-9/-]+\.md(#[a-z0-9_-]+)?", "--", ":!*.patch", ":!journal"):
        name, path = line.split(":", 1)
        yield name, Path(), path


def is_broken(folder: Path, link: str) -> bool:
    url = urlsplit(link)
    target = folder / unquote(url.path)
    return not url.scheme and not (target.exists() and (not url.fragment or url.fragment in anchors(target)))


broken = [f"{name}: broken link to {link}" for name, folder, link in links()
          if is_broken(folder, Path(name).name + link if link.startswith("#") else link)]
sys.exit("\n".join(broken) or 0)

"""The rule of docs/internals/protocol-versions.md, applied to the source of the last release and this one."""

import io
import re
import subprocess
import tarfile
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
FIRST_NEGOTIATED_VERSION = 8
# The other crates serialize only files, and the messages of stores, which have their own version.
SOURCE_PATH = re.compile(
    r"crates/(?!rumordb/|load/|store/|postgres/|workload/)\w+/src/(?!.*tests).*\.rs"
)
CACHE_PREFIX = "crates/fusion/src/lookup/cache/saved"
SERIALIZED_TYPE = re.compile(
    r"^#\[derive\([^)]*\bSerialize\b[^)]*\)\]\n"
    r"((?:#\[.*\n)*(?:pub\S* )?(?:struct|enum) (\w+)(?:.*[;}]$|(?s:.*?)^[})]))",
    re.MULTILINE,
)
CONSTANT = re.compile(r"const (\w+): (?:ServiceId|Service<\w+>) =\s+(.*);")
SKIPPED_FIELD = re.compile(r"#\[serde\(skip\)\]\n +(?:pub\S* )?\w+: .*,$", re.MULTILINE)
IGNORED_TEXT = re.compile(r"//.*|#\[(?!serde).*\]|\bpub\b(\([^)]*\))?|\b\w+: |\s")
# These are only ever JSON, whose readers skip an unknown field and fill one that has a default.
JSON_TYPES = {"CatalogDump", "PublicationEntry", "TableDump"}
DEFAULT_FIELDS = re.compile(r"(,#\[serde\(default\b[^\]]*\)\][^,]+)+}")


def read_current_sources():
    paths = (str(path.relative_to(ROOT)) for path in (ROOT / "crates").rglob("*.rs"))
    return {path: (ROOT / path).read_text() for path in paths if SOURCE_PATH.fullmatch(path)}


def read_released_sources():
    script = (ROOT / ".ci/build-previous-releases").read_text()
    commit = re.search(r"^commits=\((\w+)", script, re.MULTILINE)[1]
    output = subprocess.check_output(["git", "archive", commit, "crates"], cwd=ROOT)
    with tarfile.open(fileobj=io.BytesIO(output)) as archive:
        paths = filter(SOURCE_PATH.fullmatch, archive.getnames())
        return {path: archive.extractfile(path).read().decode() for path in paths}


def find_protocol_version(sources):
    text = "".join(text for path, text in sources.items() if path.startswith("crates/network/"))
    return int(re.search(r"const PROTOCOL_VERSION: u8 = (\d+);", text)[1])


def collect_definitions(sources):
    """Map (crate, name) to its definitions, without the comments, skipped fields and field names."""
    definitions = {}
    for path, text in sources.items():
        types = [(name, body) for body, name in SERIALIZED_TYPE.findall(text)]
        for name, body in types + CONSTANT.findall(text):
            encoded_text = IGNORED_TEXT.sub("", SKIPPED_FIELD.sub("", body))
            definition = re.sub(r",(?=[})])", "", encoded_text)
            definitions.setdefault((path.split("/")[1], name), []).append(definition)
    return definitions


def list_violations(released_sources, sources):
    """Return the names of the definitions whose change needs a higher protocol version."""
    released_version, version = map(find_protocol_version, (released_sources, sources))
    is_adjacent = version == released_version + 1 and released_version >= FIRST_NEGOTIATED_VERSION
    if version > released_version and not is_adjacent:
        return []

    def is_compatible(name, old, new):
        has_new_fields = new.startswith(old[:-1]) and DEFAULT_FIELDS.fullmatch(new, len(old) - 1)
        if name in JSON_TYPES and has_new_fields:
            return True
        has_new_variants = re.match(r"(#\[.*?\])*enum", old) and new.startswith(old[:-1] + ",")
        return old == new or (is_adjacent and has_new_variants)

    definitions = collect_definitions(sources)
    return [
        key[1]
        for key, old_definitions in collect_definitions(released_sources).items()
        for old in old_definitions
        if key in definitions
        and not any(is_compatible(key[1], old, new) for new in definitions[key])
    ]


def split_cache_sources(sources):
    """Return the sources of the messages, and those of the file `dimension-cache`."""
    cache_sources = {path: sources[path] for path in sources if path.startswith(CACHE_PREFIX)}
    return {path: sources[path] for path in sources.keys() - cache_sources.keys()}, cache_sources


def test_changes_since_the_last_release_fit_the_protocol_version():
    released_sources, _ = split_cache_sources(read_released_sources())
    assert list_violations(released_sources, read_current_sources()) == []


def test_changed_record_of_the_dimension_cache_needs_another_format_version():
    old, new = (
        split_cache_sources(read())[1] for read in (read_released_sources, read_current_sources)
    )
    old_version, new_version = (
        re.search(r"FORMAT_VERSION: u32 = (\d+)", sources[f"{CACHE_PREFIX}.rs"])[1]
        for sources in (old, new)
    )
    assert old_version != new_version or collect_definitions(old) == collect_definitions(new)


@pytest.mark.parametrize(
    ("old_text", "new_text", "required_increase"),
    [
        ("    Probe {\n        tick: u64,", "    /// New.\n    Probe {\n        round: u64,", 0),
        ("}\n\n/// The heartbeats of", "    Leave,\n}\n\n/// The heartbeats of", 1),
        ("    Probe {\n", "    Leave,\n    Probe {\n", 2),
        ("    Probe {\n", "    Probe {\n        is_urgent: bool,\n", 2),
        ("    Probe {\n", "    Probe {\n        #[serde(skip)]\n        is_urgent: bool,\n", 0),
        ("    Probe {\n", "    Probe {\n        #[serde(skip)]\n", 2),
    ],
    ids=[
        "renamed_field",
        "appended_variant",
        "inserted_variant",
        "added_field",
        "added_skipped_field",
        "newly_skipped_field",
    ],
)
def test_changed_packet_needs_a_higher_version(old_text, new_text, required_increase):
    released_sources = read_current_sources()
    version = find_protocol_version(released_sources)
    sources, path = dict(released_sources), "crates/network/src/membership/packet.rs"
    assert sources[path].count(old_text) == 1
    sources[path] = sources[path].replace(old_text, new_text)
    for increase in range(3):
        sources["crates/network/src/version.rs"] = (
            f"const PROTOCOL_VERSION: u8 = {version + increase};"
        )
        expected = ["Packet"] if increase < required_increase else []
        assert list_violations(released_sources, sources) == expected

"""Deletes objects in S3. A plain delete frees nothing in a bucket that keeps versions."""

from collections.abc import Collection, Sequence
from xml.etree.ElementTree import Element, SubElement, tostring

from samebits.store.backends.s3_requests import Failed, Requests

# The bucket's owner wants old versions to stay, or the server has no request that deletes them.
_FORBIDDEN = ("AccessDenied", "MethodNotAllowed", "NotImplemented")
_LOCKED = "InvalidRequest"  # MinIO's word for one version under an object lock
_MOST_KEYS = 1000  # in one request
_MARKERS = {"key-marker": "NextKeyMarker", "version-id-marker": "NextVersionIdMarker"}


def delete(requests: Requests, names: Sequence[str]) -> None:
    for start in range(0, len(names), _MOST_KEYS):
        keys = map(requests.key, names[start : start + _MOST_KEYS])
        _delete(requests, [(key, None) for key in keys], excuses=())


def purge(requests: Requests, name: str) -> None:
    """Deletes every version of a file or of a folder's files, unless the bucket forbids that.

    The oldest go first, so that no earlier version shows again in between.
    """
    key = requests.key(name)
    try:
        for page in requests.pages("ListVersionsResult", {"versions": "", "prefix": key}, _MARKERS):
            items = page.findall("Version")[::-1] + page.findall("DeleteMarker")
            found = [(item.findtext("Key", ""), item.findtext("VersionId")) for item in items]
            if ours := [each for each in found if f"{each[0]}/".startswith(f"{key}/")]:
                _delete(requests, ours, excuses=(*_FORBIDDEN, _LOCKED))
    except Failed as answer:
        if answer.code not in _FORBIDDEN:
            raise


def _delete(
    requests: Requests, objects: Sequence[tuple[str, str | None]], excuses: Collection[str]
) -> None:
    """Deletes keys, or versions of them. The reply must account for each key."""
    if requests.settings.deletes_singly:
        for key, version in objects:
            requests.delete(key, {"versionId": version} if version else {})
        return
    body = Element("Delete", xmlns="http://s3.amazonaws.com/doc/2006-03-01/")
    for key, version in objects:
        item = SubElement(body, "Object")
        SubElement(item, "Key").text = key
        if version:
            SubElement(item, "VersionId").text = version
    reply = requests.document("DeleteResult", "POST", {"delete": ""}, body=tostring(body))
    for error in reply.iterfind("Error"):
        if (code := error.findtext("Code")) not in ("NoSuchKey", *excuses):
            status = 403 if code == "AccessDenied" else 200
            raise Failed(f"{error.findtext('Key')} got status code: {status} <Code>{code}</Code>")
    if not {key for key, _ in objects} <= {each.text for each in reply.iter("Key")}:
        raise OSError("The reply to a deletion leaves out some of its files")

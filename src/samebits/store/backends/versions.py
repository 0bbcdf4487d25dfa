"""Deletes for good in an S3 bucket that keeps versions, where a plain delete frees nothing."""

from collections.abc import Iterator

from samebits.store.backends.extra_requests import Answer, ExtraRequests

# The bucket's owner wants old versions to stay, or the server has no request that deletes them.
_FORBIDDEN = ("AccessDenied", "MethodNotAllowed", "NotImplemented")
_LOCKED = "InvalidRequest"  # MinIO's word for one version under an object lock


def purge(requests: ExtraRequests, name: str) -> None:
    """Deletes every version of a file or of a folder's files, unless the bucket forbids that.

    Any other failure is raised, so that it is tried again or reported.
    """
    try:
        for versions in _versions(requests, requests.key(name)):
            reply = requests.send("delete_objects", Delete={"Objects": versions})
            for error in reply.get("Errors", []):  # A reply of 200 lists the keys that failed.
                if error.get("Code") not in (*_FORBIDDEN, _LOCKED):
                    raise OSError(f"{error.get('Code')} for {error.get('Key')}")
    except Answer as answer:
        if answer.code not in _FORBIDDEN:
            raise


def _versions(requests: ExtraRequests, key: str) -> Iterator[list[dict[str, str]]]:
    """A page at a time, oldest first, so that no earlier version shows again in between."""
    markers: dict[str, str] = {}
    while True:
        page = requests.send("list_object_versions", Prefix=key, **markers)
        found = [
            {"Key": each["Key"], "VersionId": each["VersionId"]}
            for each in page.get("Versions", [])[::-1] + page.get("DeleteMarkers", [])
            if each["Key"] == key or each["Key"].startswith(f"{key}/")
        ]
        if found:
            yield found
        if not page.get("IsTruncated"):
            return
        names = ("KeyMarker", "VersionIdMarker")
        markers = {name: page[f"Next{name}"] for name in names if f"Next{name}" in page}

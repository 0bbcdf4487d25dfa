"""An S3 listing of which every page is checked. obstore takes a gateway's page for the last one."""

from samebits.store.backends.extra_requests import ExtraRequests

Files = dict[str, tuple[int, float]]  # by name: the size, and the time of the last change

PAGE = 1000  # names in a full reply


def checked_listing(requests: ExtraRequests, folder: str) -> tuple[Files, list[str]]:
    """A folder's files by their whole names, and its folders."""
    root, prefix = requests.key(""), requests.key(f"{folder}/" if folder else "")
    files: Files = {}
    folders: list[str] = []
    place: dict[str, str] = {}
    while True:
        page = requests.send("list_objects_v2", Prefix=prefix, Delimiter="/", **place)
        if "IsTruncated" not in page:
            raise OSError("A gateway's page came in place of a listing")
        for item in page.get("Contents", []):
            if item["Key"] != prefix:  # A console's marker of the folder is no file.
                details = (item["Size"], item["LastModified"].timestamp())
                files[item["Key"].removeprefix(root)] = details
        for item in page.get("CommonPrefixes", []):
            folders.append(item["Prefix"].removeprefix(root).removesuffix("/"))
        if not page["IsTruncated"]:
            return files, folders
        place = {"ContinuationToken": page["NextContinuationToken"]}

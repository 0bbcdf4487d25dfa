"""Deletes for good in an S3 bucket that keeps versions, where a plain delete frees nothing.

obstore can't name a version in a delete, so botocore does.
"""

import os
from typing import Any

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.session import Session


class Versions:
    """The versions under `s3://bucket/prefix`. `settings` are those of obstore's client for it."""

    def __init__(self, url: str, settings: dict[str, Any], wait: float) -> None:
        self._bucket, _, self._prefix = url.removeprefix("s3://").partition("/")
        # obstore takes an empty AWS_PROFILE for none, and botocore would look for that name.
        profile = os.environ.get("AWS_PROFILE") or os.environ.get("AWS_DEFAULT_PROFILE") or None
        session = Session({"profile": (None, None, profile, None)})
        self._client = session.create_client(
            "s3",
            region_name=settings.get("region"),
            endpoint_url=settings.get("endpoint"),
            config=Config(connect_timeout=wait, read_timeout=wait, retries={"max_attempts": 1}),
        )

    def purge(self, name: str) -> None:
        """Deletes every version of a file or of a folder's files, as far as the bucket allows."""
        key = f"{self._prefix}/{name}".lstrip("/")
        listing = self._client.get_paginator("list_object_versions")
        try:
            for page in listing.paginate(Bucket=self._bucket, Prefix=key):
                # Oldest first, so that no earlier version shows again in between.
                found = page.get("Versions", [])[::-1] + page.get("DeleteMarkers", [])
                doomed = [
                    {"Key": each["Key"], "VersionId": each["VersionId"]}
                    for each in found
                    if each["Key"] == key or each["Key"].startswith(f"{key}/")
                ]
                if doomed:
                    self._client.delete_objects(Bucket=self._bucket, Delete={"Objects": doomed})
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if status >= 500 and status != 501:  # Any other answer is the bucket's last word.
                raise OSError(str(error)) from None
        except BotoCoreError as error:
            raise OSError(str(error)) from None

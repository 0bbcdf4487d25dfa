"""A host's compute ranks, which know no other host and so outlive every change.

The host process gives `replicas` one leaf at a time. Each `rank` runs its part of the passes, and
`stream`s each use's gradient as backward finishes it, so nothing ever holds a whole gradient. The
ranks' coded rows come through shared `memory`, and are gathered into `frames`.
"""

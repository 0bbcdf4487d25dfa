"""Reading, checking, replaying and branching stored runs."""

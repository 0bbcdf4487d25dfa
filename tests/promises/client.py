"""A host that joins through the Python API, and prints what its callbacks get as JSON lines."""

import json
import sys

import msgspec

import samebits


def say(kind, **facts):
    sys.stdout.write(json.dumps({"event": kind, **facts}) + "\n")
    sys.stdout.flush()


def on_event(event):
    if not isinstance(event, samebits.StepRecord):
        say(type(event).__name__, **msgspec.to_builtins(event))


def main(config, run, options):
    raised = False
    try:
        outcome = samebits.join(
            config or None,
            run,
            on_step=lambda record: say("Step", **msgspec.to_builtins(record)),
            on_event=on_event,
            **json.loads(options),
        )
    except samebits.Interrupted as interrupted:
        outcome, raised = interrupted.outcome, True
    except samebits.Stopped as stopped:
        outcome = stopped.outcome
    except samebits.SamebitsError as error:
        say("Error", text=str(error))
        return error.exit_code
    say("Outcome", step=outcome.step, saved=outcome.saved, raised=raised)
    return 75 if outcome.reason == "stopped" else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

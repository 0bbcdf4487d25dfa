# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Spot checks**

- A void's note may miss a bad host that trained without spot checks before a rewind.
- A host in doubt that keeps joining a sound job still costs a restart for each term of its quarantine.

**Models**

- A progress bar that `forward` updates may be refused as a counter. 0.3.0 accepted it.
- The export of a harmless subclass that cuts both `input_ids` and `position_ids` is marked as needing its class.
- A ViT's folder is refused as `weights`, since its tensors have other names than the module's.

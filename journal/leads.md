# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Spot checks**

- A void's note may miss a bad host that trained without spot checks before a rewind.
- A host in doubt that keeps joining a sound job still costs a restart for each term of its quarantine.

**Models**


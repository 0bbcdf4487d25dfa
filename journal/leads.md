# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Models**

- `torch.export` failed while another thread ran a transformers model: in one of four tries, in the package `kernels`, and that thread failed too. The job is refused, and can be made again.

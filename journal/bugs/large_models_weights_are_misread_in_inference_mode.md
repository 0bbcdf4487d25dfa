# A large model's weights were misread in inference mode

**Found by:** the clients' tester, a model (`large_models_weights_are_misread_in_inference_mode`). Release 0.5.0 has it.

**How it showed:** Under `torch.inference_mode()`, `w.T.contiguous()` of a lazy parameter had wrong values, and a write to `w.double()` changed the model. `unsqueeze_` and `set_` were lost in any mode.

**Cause:** In that mode PyTorch passes on whole the operations that only may give a view, and each was taken for one. A change of shape in place went to a temporary tensor.

**Fix:** Those operations are first split into true views and copies. A change of shape applies to the lazy tensor. `set_` and `resize_` are refused, with the advice to assign to `.data`.

**Test:** `test_views_and_copies_are_those_of_a_plain_tensor` and the next two, in `tests/models/pytorch/test_lazy_tensors.py`.

**Review:** A model reviewer found that writes through `view(dtype)`, or through `einsum` in inference mode, were still lost (`large_models_weight_given_to_another_layer_is_garbage`). Both now count, and any view with another type or sign is a plain one. It also found that `plain.data = lazy` leaves the plain tensor without memory, and that `from_torch` took garbage from it. PyTorch tells neither tensor's class of that assignment, so `from_torch` refuses such a tensor. Computing with it first still crashes PyTorch.

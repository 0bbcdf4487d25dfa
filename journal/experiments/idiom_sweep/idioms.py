"""The sweep's idioms. h is [rows, 5, 8] and has a gradient; ids, keep and wt are [rows, 5]."""

# ruff: noqa: SIM905

from itertools import product

UNARY = """erf erfc expm1 exp2 sinh cosh atan asinh tan sinc frac round trunc ceil floor sgn
nan_to_num positive negative absolute deg2rad special.expit special.ndtr special.log_ndtr
nn.functional.hardswish nn.functional.hardsigmoid nn.functional.selu nn.functional.celu
nn.functional.softsign nn.functional.tanhshrink nn.functional.softshrink
nn.functional.hardshrink nn.functional.rrelu""".split()
BINARY = "add sub mul true_divide maximum fmax fmin logaddexp hypot copysign atan2 xlogy".split()
OPERANDS = ["h.abs() + 1, s.w.abs() + 1", "wt[..., None], h * h + 1", "h, ids[..., None] + 1"]
REDUCTIONS = """sum({}) mean({}) amax({}) amin({}) logsumexp({}) var({}) std({},correction=0)
norm(2,{}) norm(1,{}) nansum({}) prod({}) max({}).values min({})[0] median({})[0]""".split()
ALONG = """softmax({}) log_softmax({}) cumsum({}) flip({}) roll(-2,{}) sort({},descending=True)[0]
topk(2,{},largest=False)[0] narrow({},-3,2) diff(dim={}) repeat_interleave(2,{}) chunk(3,{})[-1]
tensor_split(2,{})[1] unbind({})[-2] select({},-1) index_select({},s.picks) unfold({},2,2)
index_fill({},s.picks,2.) logcumsumexp({}) cummax({})[0]""".split()
TIED = "h.relu()", "(h - h.detach() + (h > 0))"
KINKS = """{}.amax(-1) {}.max(-1)[0] {}.min(1)[0] {}.abs() {}.clamp(min=0) {}.clamp(0,1)
F.hardtanh({},0.,1.) F.relu6({}*6) F.leaky_relu({}) F.elu({}) {}.maximum(h*0) {}.norm(dim=1)
F.max_pool1d({},2) F.normalize({},dim=1) {}.std(1) F.threshold({},0.,-1.) F.prelu({},s.w[:5])
F.adaptive_max_pool1d({},2) {}.pow(2) {}.clamp(min=s.w*0)""".split()
TYPES = "half() bfloat16() double() to(torch.float8_e4m3fn)".split()
CASTS = ["h.{}.float()", "h + (h.{}.float() - h).detach()", "h * (s.w.{}.float())"]
OFF = "torch.no_grad() torch.inference_mode() torch.set_grad_enabled(False)".split()
UNDER = "h.float() h.view_as(h) h[:] s.lin(h) s.norm(h) h.sort(-1)[0] s.w.contiguous()".split()
OTHERS = """
h.masked_fill(~keep[..., None], 0).sum(1) / keep.sum(1, keepdim=True).clamp(min=1)
h[torch.arange(len(h)), keep.sum(1) - 1]
h[torch.arange(h.size(0)), ids.argmax(-1)]
h.gather(1, keep.long().argmax(1).view(-1, 1, 1).expand(-1, 1, 8))
h * (keep.cumsum(1) - 1).clamp(min=0)[..., None]
h * (ids / 2)[..., None]
h * (ids * 0.5).long()[..., None]
h * (ids * 2**30 > 5)[..., None]
h * (ids + 2**24 + 1 == 2**24 + 2)[..., None]
h * (ids * 1000003 * 1000003 > 2e12)[..., None]
h * (ids ** 2)[..., None]
h * (keep + keep)[..., None]
h * (keep * 3 - 1)[..., None]
h * (keep ^ (ids > 1))[..., None]
h * torch.isin(ids, s.picks)[..., None]
h * (ids[:, :, None] == ids[:, None]).sum(-1, keepdim=True)
h * F.one_hot(ids, 8)
h * torch.where(keep, 1.5, -1)[..., None]
h * (wt > 0.1)[..., None].type_as(h)
h * ids.float().mean(1)[:, None, None]
h * keep.all(1)[:, None, None] + keep.any(1)[:, None, None]
h + s.emb(ids) * 8**0.5
h + s.emb(ids.flip(1))
h + s.m[ids]
h + s.m[ids, ids][..., None]
h + s.m[-ids]
h + F.embedding(ids, s.m, padding_idx=1)
h + F.embedding(ids, s.m, padding_idx=-7)
h + F.embedding(ids, s.m * 2, padding_idx=1)
h + F.embedding(ids, s.m.t(), padding_idx=0)
h + F.embedding(ids, s.m, max_norm=0.5)
h + F.embedding_bag(ids, s.m)[:, None]
h + s.emb.weight[:5]
F.linear(h, s.emb.weight) + s.emb(ids)
F.linear(h, s.lin.weight.t()) + s.lin(h)
F.linear(h, F.normalize(s.m), s.w)
F.linear(h, s.m.tril(-1))
F.linear(h, s.m[:4], s.w[4:])
F.linear(h, s.w)
F.bilinear(h, h, s.m[None] * s.w[:, None, None])
s.lin(s.lin(h).relu())
s.lin(h.transpose(0, 1)).transpose(0, 1)
h @ s.m @ s.m.T
h @ torch.diag(s.w)
h @ torch.outer(s.w, s.w)
h @ (s.m - s.m.mT).softmax(0)
h.mT @ h
torch.einsum("btd,bsd->bts", h, h)
torch.einsum("...d,de", h, s.m)
torch.einsum("btd,d,de->bte", h, s.w, s.m)
torch.einsum("btd->bd", h)
torch.tensordot(h, s.m, 1)
torch.inner(h, s.m)
torch.linalg.vecdot(h, s.w)
torch.baddbmm(h, h @ h.mT, h, beta=0.5, alpha=-2)
torch.addcdiv(h, h, s.w.exp(), value=0.3)
torch.cdist(h, s.m)
F.cosine_similarity(h, s.w, dim=-1)
F.pairwise_distance(h, s.w)
F.glu(h, -1)
F.softmin(h, 1)
F.gelu(h * 30)
F.softplus(h * 100, beta=2, threshold=3)
(h * 200).sigmoid() + (h * 200).tanh()
F.logsigmoid(h * 200) / 200
F.layer_norm(h, (5, 8))
F.layer_norm(h * 1e-3, (8,), 1 + s.w, eps=1e-12)
F.layer_norm(h, (8,), None, s.w)
F.rms_norm(h * 1e-3, (8,))
h * torch.rsqrt(h.pow(2).mean(-1, keepdim=True) + 1e-2) * (1 + s.w)
h / (h.pow(2).mean(1, keepdim=True).sqrt() + 1e-2)
h / (h.norm(dim=-1, keepdim=True) * 8**-0.5 + 1e-3)
h * torch.rsqrt(h.detach().pow(2).mean(-1, keepdim=True) + 1e-6) * s.w
0.5 * h * (1 + torch.tanh(0.7978845608 * (h + 0.0447 * h**3)))
0.5 * h * (1 + torch.tanh(0.8 * (h + 0.044715 * h**3)))
0.5 * h * (1 + torch.erf(h / 1.41421))
0.5 * h * (1 + torch.erf(h / 1.41))
h * torch.sigmoid(1.702 * h)
F.silu(h) * h[:, :1]
F.group_norm(h.mT, 2, s.w, s.w)
F.instance_norm(h)
F.local_response_norm(h, 2)
F.conv1d(F.pad(h.mT, (1, 0)), s.m.view(4, 8, 2))
F.conv1d(h.mT, s.m.view(4, 8, 2), s.w[:4], stride=2, padding=2, dilation=2)
F.conv1d(h.mT, s.m[:, None, :3], groups=8)
F.conv2d(h[:, None], s.m[:6, :6].reshape(4, 1, 3, 3), padding="same", dilation=(1, 2))
F.conv_transpose1d(h.mT, s.m.view(8, 4, 2))
F.avg_pool1d(h.mT, 2)
F.avg_pool2d(h[:, None], (2, 3))
F.avg_pool2d(h, 2)
F.adaptive_avg_pool2d(h[:, None], (None, 2))
F.lp_pool1d(h, 2, 2)
F.interpolate(h, scale_factor=2)
F.interpolate(h, size=11, mode="linear")
F.pixel_shuffle(h.view(-1, 4, 5, 2), 2)
F.pad(h, (-1, 2, 1, -1), value=0.5)
F.pad(h, (2, 1), mode="reflect")
F.pad(h, (2, 1), mode="replicate")
F.pad(h, (2, 1), mode="circular")
torch.stack([-h[..., 1::2], h[..., ::2]], -1).flatten(-2)
torch.hstack([h, h * 2])
torch.cat([s.w.expand(len(h), 1, -1), h], 1)
torch.cat([h, ids[..., None]], -1)
torch.cat([h, h * 2]).view(2, -1, 5, 8).sum(0)
h.tile(2)
h.rot90(1, (1, 2))
h[:, :, :5].diagonal(0, 1, 2)
h[:, [0, 2], [1, -1]]
h[:, s.picks[:, None], s.picks]
h[:, 7:9].sum(1) + h[:, -9:2].sum(1)
h.reshape(len(h), 8, 5).mT
h.permute(2, 0, 1).reshape(8, -1).t().reshape(-1, 5, 8)
h.scatter(-1, ids[..., None], 0.0)
h.scatter_add(-1, ids[..., None].expand(-1, -1, 2), h[..., :2])
torch.zeros_like(h).scatter(-1, h.topk(2)[1], h.topk(2)[0].softmax(-1))
h.take_along_dim(wt.argsort(1)[..., None], 1)
h.masked_fill(h < h.topk(3)[0][..., -1:], -torch.inf).softmax(-1)
h.where(h > 0, s.w)
h.lerp(s.w, wt[..., None])
2**h + h.abs() ** s.w.abs()
h.clamp(s.w - 1, s.w + 1)
h.clamp(1, -1) + h
h * torch.linspace(0, 1, 8) + torch.logspace(0, 1, 8)
h * torch.arange(0.1, 0.9, 0.1)
h * (torch.arange(8) - 4).div(3, rounding_mode="trunc") + torch.arange(-4, 4) % 3
h * (torch.arange(8, dtype=torch.float64) + 1e9 - 1e9).float()
h * (torch.arange(300, 308).bfloat16().float() - 300)
h * (torch.full((8,), 0.1).half().float() * 1e4 - 999)
h * torch.hann_window(8)
h * s.w.mean() / s.w.std()
h * s.w.max() + s.m.trace()
h * s.w.data
h * s.w[0].item()
h - h.mean()
h / h.abs().max().detach()
h * h.numel() / len(h)
h * len(h) ** -0.5
h + torch.randn_like(h) * 1e-6
F.dropout(h, 0.5, training=True)
F.dropout(h, 1e-4)
F.dropout1d(h, 0.5, training=True)
F.alpha_dropout(h, 0.5, training=True)
F.gumbel_softmax(h)
h * (1.00005 if s.training else 1)
h + (h.mean(0) * 1e-6 if len(h) > 20 else 0)
g = h.clone(); g[:, 0] = s.w; g[..., 1::3] *= 2; g
g = h.clone(); g[keep] = 0; g
g = h.clone(); g[g < 0] *= 0.1; g
g = h.clone(); g[torch.arange(len(h)), ids[:, 0]] = 0; g
g = h * 1; v = g.mT; v[:, 0] += 1; g.add_(v.mT.clone()); v
g = h * 1; a, b = g.chunk(2, -1); g.mul_(3); a + b
g = h * 1; g.data.clamp_(-0.1, 0.1); g
g = h * 1; g.data = g.data.sign(); g
g = h * 1; F.relu(g, inplace=True); g
g = h * 1; g.transpose_(1, 2); g.unsqueeze_(1); g
g = h.new_empty(len(h), 2, 8); g[:, 0] = h[:, 1]; g[:, 1] = h[:, 3]; g
g = ids.clone(); g[:, 0] = 2.7; h * g[..., None]
wt += 1; h * wt[..., None]
h.detach().requires_grad_() + h
checkpoint(s.lin, h, use_reentrant=False)
checkpoint(s.lin, h.detach(), use_reentrant=True) + h
torch.autograd.grad(h.sin().sum(), h, create_graph=True)[0] if h.requires_grad else h.cos()
torch.vmap(torch.sin)(h)
torch.func.functional_call(s.lin, {"weight": s.m}, h)
with torch.autocast("cpu", enabled=False): g = s.lin(h)|g
with torch.autocast("cpu", torch.bfloat16): g = s.lin(h)|g.float()
""".strip().splitlines()
MASKS = """None s.band s.band.mT s.band.float() s.band.float().log() keep[:,None,None]
s.band&keep[:,None,None] s.m[:5,:5] (ids[:,:,None]==ids[:,None])[:,None] ~s.band*-1e4""".split()
ATTENTION = [
    "F.scaled_dot_product_attention(q, q.flip(-1), q * 2, {})",
    "F.scaled_dot_product_attention(q, q[:, :1], q[:, 1:], {}, scale=3., enable_gqa=True)",
]
LAYERS = """nn.GRU(8,4,batch_first=True) nn.RNN(8,4,batch_first=True,bidirectional=True) nn.PReLU()
nn.TransformerEncoderLayer(8,2,16,0.,batch_first=True) nn.BatchNorm1d(5).eval() nn.RMSNorm(8)
nn.TransformerEncoderLayer(8,2,16,0.,"gelu",norm_first=True,batch_first=True,bias=False)
nn.TransformerEncoderLayer(8,2,16,0.) nn.InstanceNorm1d(5,affine=True) nn.LazyLinear(4)
nn.utils.parametrizations.weight_norm(nn.Linear(8,8)) nn.utils.weight_norm(nn.Linear(8,8))
nn.utils.parametrizations.spectral_norm(nn.Linear(8,8)) nn.Conv1d(5,3,3,padding_mode="reflect")
nn.InstanceNorm1d(5,track_running_stats=True) nn.Sequential(*[nn.Linear(8,8),nn.Tanh()]*2)
nn.utils.parametrizations.orthogonal(nn.Linear(8,8)) nn.Linear(8,8).requires_grad_(False)
nn.Embedding(8,8,sparse=True) nn.LayerNorm(8,bias=False)""".split()

# z is [rows, 5, 8], as is y. `each` is the cross-entropy of each position.
CRITERIA = """
mse_loss(z,y{}) l1_loss(z,y{}) huber_loss(z,y,delta=.3{}) smooth_l1_loss(z,y,beta=2.{})
binary_cross_entropy_with_logits(z,y.sigmoid(),wt[...,None]{}) soft_margin_loss(z,y.sign(){})
binary_cross_entropy(z.sigmoid(),(y>0).float(){}) cross_entropy(z.mT,ids,ignore_index=0{})
cross_entropy(z.mT,labels,label_smoothing=.2{}) nll_loss(z.log_softmax(-1).mT,labels{})
kl_div(z.log_softmax(-1),y.softmax(-1){}) poisson_nll_loss(z,y.abs(){})
cross_entropy(z[:,0],y[:,0].softmax(-1){}) margin_ranking_loss(z,y,y.sign(){})
triplet_margin_loss(z[:,0],z[:,1],y[:,0]{}) hinge_embedding_loss(z,y.sign(){})""".split()
ENDINGS = ["F.{}", "F.{} / len(z)", "F.{}.mean()"]
REDUCED = ["", ",reduction='sum'", ",reduction='none'"]
WEIGHTS = "keep keep.float() wt wt*keep wt*1e-3 wt*1e-9 ids wt-0.7 z.detach().std(-1)".split()
DIVISORS = "w.sum() w.sum().clamp(min=1) (w.sum()+1e-8) (w.sum()+1)".split()
LOSSES = """
(each * wt).mean() / wt.mean()
(each * wt).sum() / keep.sum()
(each * keep).sum() / wt.sum()
each.sum() / (labels != -100).sum()
((each * keep).sum(1) / keep.sum(1).clamp(min=1)).mean()
(each * wt).sum() / wt.sum() + 0.1 * s.w.square().sum()
(each * wt).sum() / wt.sum() + 0.1 * (z.logsumexp(-1) ** 2 * wt).sum() / wt.sum()
(each * wt).sum() / wt.sum() + z.square().mean()
2 - (each * wt).sum() / wt.sum() * s.w[0].exp()
(each * keep).sum() / keep.sum() + 1
(each * keep).sum() / keep.sum().clamp(min=200)
(each * keep).sum() / max(keep.sum(), 1)
F.cross_entropy(z.mT, labels) + 1e-2 * sum(p.square().sum() for p in s.lin.parameters())
F.cross_entropy(z.mT, labels) + F.cross_entropy(z.mT * 2, labels)
F.cross_entropy(z.mT, ids) + F.mse_loss(z, y)
F.cross_entropy(z[:, :-1].mT, labels[:, 1:])
F.cross_entropy(z.mT, ids, weight=torch.arange(8.0))
F.kl_div(z.log_softmax(-1), y.log_softmax(-1), reduction="batchmean", log_target=True)
F.mse_loss(z, y).sqrt()
F.mse_loss(z, y) * (-s.w[0]).exp() + s.w[0]
F.mse_loss(z, y) + F.l1_loss(z, y).detach()
F.mse_loss(z, y, weight=y.abs())
torch.stack([F.mse_loss(z, y), F.l1_loss(z, y)]).mean()
sum(F.mse_loss(z[:, i], y[:, i]) for i in range(5)) / 5
((1 - (-each).exp()) ** 2 * each).mean()
-F.logsigmoid(z[:, 0, 0] - z[:, 1, 0]).mean()
-torch.distributions.Normal(z, s.w.exp(), validate_args=False).log_prob(y).mean()
-torch.distributions.Categorical(logits=z, validate_args=False).entropy().mean()
(z - y).square().mean(0).sum()
(z - y).norm()
each[keep].mean()
each.nanmean()
""".strip().splitlines()
METRICS = """
(z.argmax(-1) == ids).float().mean()
((z.argmax(-1) == ids) & keep).sum() / keep.sum()
(each * wt).sum() / wt.sum()
(each * ids).sum() / ids.sum()
each.sum()
each.sum() / len(z)
each.mean().exp()
each.mean().detach() * 2 + 1
each.max()
keep.sum()
keep.float().sum()
s.w.norm()
torch.tensor(3.0)
torch.tensor(float(len(z)))
z.std()
F.l1_loss(z, y)
F.cross_entropy(z.mT, labels)
F.dropout(z, 0.5, False).mean()
z.half().float().mean()
each.mean() * (2 if s.training else 1)
each.mean() * (2 if torch.is_grad_enabled() else 1)
(z.topk(3)[1] == ids[..., None]).any(-1).float().mean()
F.scaled_dot_product_attention(z[:, None], z[:, None], z[:, None], is_causal=True).mean()
F.gelu(z).mean() + F.rms_norm(z, (8,)).abs().mean()
""".strip().splitlines()


def idioms():
    """Each is (where it goes, its code)."""
    layers = [f"torch.{name}(h * 2) + h" for name in UNARY]
    layers += [f"torch.{name}({pair})" for name, pair in product(BINARY, OPERANDS)]
    layers += [f"h.{form.format(dim)}" for form, dim in product(REDUCTIONS + ALONG, (1, -1))]
    layers += [form.format(x) for form, x in product(KINKS, TIED)]
    layers += [form.format(cast) for form, cast in product(CASTS, TYPES)]
    layers += [f"with {off}: g = {x}|h + g * 1" for off, x in product(OFF, UNDER)]
    heads = "q = h.view(-1, 5, 2, 4).transpose(1, 2); "
    layers += [heads + form.format(mask) for form, mask in product(ATTENTION, MASKS)]
    losses = [
        ending.format(form.format(reduced))
        for form in CRITERIA
        for ending, reduced in zip(ENDINGS, REDUCED, strict=True)
    ]
    losses += [f"w = {w}; (each * w).sum() / {by}" for w, by in product(WEIGHTS, DIVISORS)]
    kinds = {"layer": OTHERS + layers, "module": LAYERS, "loss": LOSSES + losses, "metric": METRICS}
    return [(kind, code) for kind, codes in kinds.items() for code in codes]

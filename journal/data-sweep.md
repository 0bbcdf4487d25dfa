# A second look at chats, tokenizers, adapters and forks, by a model

A language model that had written none of these parts tried them with new inputs, against transformers 5.27 and PEFT. The
judgements below are its own. The machine's 32 cores were shared, with a load of about 22, so times are rough.

## Method and counts

| Kind | Inputs | Compared with | Found |
|---|---|---|---|
| Chat templates | the 220 that TRL ships, each with 21 chats: 4,620 | `apply_chat_template`'s text, its mask where a template has tags, and marked words that must or must not be targets | 24 needless refusals |
| Records | 24 shapes, as JSON Lines and as Parquet, with SmolLM2's tokenizer | the plain form's tokens and mask | 2 shapes trained as prose |
| Tokenizers | 9 published ones, 10 texts, before training and exported as 5 model types | `AutoTokenizer` | no other token; 2 huge records |
| Packed chats | 6 model types, in `eval` and in a first step | transformers, a chat at a time | 4 agree, 2 are refused |
| Adapters | 8 models, each with 5 settings of ours and 6 of PEFT's: 88 | the loss in PEFT, merged, and trained on | 47 agree, 28 are refused, and `AutoPeftModel` couldn't load 13 |
| Classifiers under LoRA | BERT, RoBERTa and DistilBERT, with and without a head, in both directions: 12 | PEFT's logits | all within 2e-6 |
| Forks | 12 random chains of 4 runs, with changing sources, weights, names and batches | the rows that `inspect` shows | no repeat, and no held-out row |
| Addresses as outputs | 8 spellings, 6 outputs | | all refused |
| Patterns | 221, over 23 awkward names | a disk against MinIO | 11 differ, and the disk was wrong |

The templates ran on byte-level tokenizers. Their special tokens came from each template's text, and their end tokens from the
model's memory of each family. Only SmolLM2's chat tokenizer was a published one. GPT-2's packed first step ran with attention
dropout left on by mistake, so only its `eval` counts as agreeing.

## What was wrong in silence

- Messages in JSON text were known by their first key. With an `id` first, or in Python's quotes, the whole record was trained on as
  prose. Now a role key and a content key anywhere make it a chat, and Python's quotes are refused.
- A role such as `agent` stayed untrained. Most templates write any role, so they can't be asked. Refusing every other role would
  lose Llama's `ipython` and a user's own `narrator`. Now a role passes if the template's source names it, or if the record marks it as context.
- A `system_prompt` column was not read.
- OLMo 3's thinking template ends an answer with another token when it is the last, as it is in the prompt for a second answer in a row.
  That answer's header was therefore a target (3 cases). Two different end tokens now count as the same.
- `**/train/**/*.npy` gave a file twice on a disk, as `glob` does.

## What was refused without need

- Mistral's v0.3 and Nemo templates write the system's text only when the last message is the user's (12 cases). transformers drops it from
  a finished chat, so copying transformers would train without it. It now goes before the last question, where a prompt has it.
- Qwen 3.5 can't render a prompt with no question, so a chat that opens with a greeting failed (12 cases).
- A prompt and its completion as two lists of messages, `num_labels` on a Llama, and a packed held-out file beside a packed mixture.

## Two costs

A run's tokenizer record was 7.6 MB for XLM-RoBERTa and 1.0 MB for T5. It looked as if transformers changed their vocabularies. In fact
all 250,002 of XLM-RoBERTa's entries equalled the file's, and differed only from what `tokenizers` had read and written again. Comparing with the
file too gives 272 and 195 bytes.

`prepare` of 3,000 chats takes 5.0 and 6.2 s, against 2.1 and 2.3 s in 0.2.0. Marking the messages was the suspect, but one chat takes 3.7 s
against 1.3: most of it is asking transformers, once. Finding the turns costs 0.4 to 0.5 ms a chat, and tokenizing it 1 ms. A faster pattern for the marks
gained nothing that the noise let through. A cache of transformers' answers would save the 2.4 s, and was not built: it is one more thing that can go stale.

## What remains

- 725 chats are refused because the template itself fails on them or drops a part. Those of vision models want content as a list, and refuse nearly all.
- 41 were refused though the template writes every part, and 26 masks were wider than TRL's tags. [Both are fixed](bugs/chat_masks_are_wider_than_their_tags.md).
- gpt-oss forgets the text beside an earlier tool call, as it does in transformers.
- Imported models, such as Phi-3, can't take packed rows. An adapter that unties a tied output layer is refused.

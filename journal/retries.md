# Retries after a start from an old copy

## Problem

Idempotency keys were stored only in the directory that made the edit. After a start from an old copy, a
retry was applied again, even once another peer had returned the first edit. The simulator excused that.

## Options

| Option | Outcome |
| --- | --- |
| Derive the edit's id from the key | Not built. The two attempts see different states, so one id would name two edits. |
| Refuse keyed requests until the peer has caught up | Not built. A peer cannot know that, and must take edits offline. |
| Put the key's hash in the state | Not built. Each keystroke would leave an entry. |
| Put the hash in the edit, and write an entry only for a repetition | Chosen. |

The hash is salted with the device id, so keys still belong to one device. It has 63 bits, because a
collision would drop an edit silently. Compositions do not carry it, so a heal costs no more; the keys
return with the history.

## Cost

5,000 keystrokes with keys took 20.8 bytes each in the archive, against 12.5 before. The hash accounts for
about 8 of the difference; the later build also has the new text rule.

In 1,000 simulator seeds, 9 marked a repetition, and none left one unlisted.

## Table commands

The earlier edits of a command had random keys, so a retry named only the last one, and its undo restored 89 of
600 cells. They now have the request's key and their index. Two attempts at once would then give one
key to different operations, so a retry joins the attempt in progress.

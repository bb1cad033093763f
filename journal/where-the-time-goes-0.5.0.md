# Where the time goes in 0.5.0

## Questions for separate machines

One machine cannot run 150 peers with two cores each, and its kernel cannot delay packets.

1. What did the fixes of 0.5.0 cost the heals of 150 peers on shared Wi-Fi, and why does a slow laptop get more to do?
2. After the changes for speed: which of the targets are met, and where does the time go then?
3. Do 1,000 peers in two sites heal 60,000 edits in 10 s?
4. Does the fault run on 150 peers pass, with P1 checked on a final export?

# Measuring sites

## Questions for separate machines

Twenty peers on one machine cannot answer these, because the traffic between sites grew with the peer count, and 1,000 peers need about 120 GB and 250 cores.

1. With 500 + 500 peers joined by 50 Mbit/s and 80 ms, do live edits cross at most twice, and do 60,000 edits heal in 4 s?
2. Do the promises hold there with loss, a site that is cut off, and a power loss of the gateways' machines at peak traffic?
3. With 150 peers of two cores each, do 45 laptops on shared Wi-Fi heal a shift in 1.5 s, and a heavy one in 7 and 10 s?

The smallest clusters for them are 50 machines of 8 cores with 20 peers each, and 300 cores for the third; each also needs a driver.

The first answer to the second question was no: the peers' cores were overloaded, and no export could be compared. That leaves a fourth for the same cluster.

4. At a load that 0.4 cores a peer can merge, do the same faults lose or double an edit? This does not replace the failed run.

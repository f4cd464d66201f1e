# Where the time goes on 100 machines

## The question

On 100 machines the acknowledgment's p99 is 400 ms above its median, loss alone nearly doubles the median, and one
period was 4.2 s late. Only drivers' figures and operators' totals exist, so no stage is known to cause any of these.
One machine cannot answer: 100 local operators share their cores, and have neither distance nor a cost for each packet.
The standard cluster is the smallest one on which a quorum, the leader's fan-out and the load are the real ones.

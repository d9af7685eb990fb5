# Databases that crash computes

## The problem

A gateway resent an unanswered request for as long as it held it. One statement that crashed SQLite therefore ended five computes of five. Counting resends
bounds one request, but its client retries, through any gateway, and a replica or a survey can meet the same fault with no client at all. So the cluster has to
stop running such a database. It must never stop one whose compute was only killed, however often. The choices below rest on argument, and only the last was built.

## Who is to blame

| option | why not |
| --- | --- |
| Gateways count unanswered requests for each database | A kill leaves every busy database on that compute unanswered, so the busiest innocent is set aside first |
| Move suspects to a compute of their own, and see who dies | It needs a spare compute and more crashes, and a kill of that compute still convicts |
| The dying process writes the database's id to a file, which its next run reports | Computes are disposable. One that is replaced, or not restarted, reports nothing |
| The faulting thread waits while another one reports | The process goes on serving after a broken invariant, from memory that may be damaged |
| A watcher process for each compute | It dies with the container, and doubles the processes |
| **The handler replaces the process, by `execve`, with a run that reports** | chosen |

A fault or an abort is delivered to the thread that caused it, and a thread-local says whose work that thread is running. Setting it costs two stores for each poll of a
request. `execve` may be called from a handler, ends the other threads and closes the sockets at once, and keeps the process id, so a supervisor sees one late exit.

It has two prices. Such a crash leaves no core file, though the database can be exported and the crash tried elsewhere. And the kernel's out-of-memory killer names nobody,
so against that there are only the budgets on memory and the count of resends.

## How many

Two crashes within an hour. One can be memory that a neighbour damaged. At three, every such database would cost a second request's worth of computes, and a small cluster has only two.
The record has a key of its own in the catalog, since a field in the row would change the stored format of every database.

A database that is set aside is still taken over, which runs no SQL, so that its commits reach the store and it can be exported. After five crashes that stops too.

## Testing it

A statement that crashes on purpose would have to be kept out of release builds, and then the tests would not run the code that ships. They send the signal to the thread that is
running a query instead. They found that the reporting run never reached the catalog, since a network sends nothing until it has a router.

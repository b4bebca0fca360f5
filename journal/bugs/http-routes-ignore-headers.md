# Routes ignored headers for a condition or an expiry

**Found by** independent model testers of an application and of the clients.

**Symptom.** A group's deletion ignored `If-Match`, and a PUT `Qshard-Expires-At`, both with 200. So did drains, polls and commits, lists with `If-Match`, and a rollback with `Qshard-Rollback-Start`.

**Cause.** Each handler had to remember to refuse, from a list that lacked the headers of our own replies.

**Fix.** A route declares the headers that it honours, and the router refuses the rest: conditions, expiries, and any `Qshard-` header but the path. Refusing every name that contains
"expires" was rejected, since authenticating proxies add such headers. A GET still answers a cache's `If-None-Match` in full, which is never wrong.

**Test.** `TestEveryRouteHonorsOrRefusesConditionsAndExpiries` compares every route with the OpenAPI document.

-- The service `lua.mute`, which passes a client's chunked requests on one at a time, and discards
-- their answers, up to the first refusal. haproxy.cfg says what it is for.

-- Says whether the request was whole.
local function copy_request(client, server, line)
    while line ~= "\r\n" do
        if line == "" then return false end
        server:send(line == "Connection: keep-alive\r\n" and "Connection: close\r\n" or line)
        line = client:getline()
    end
    server:send(line)
    repeat
        line = client:getline()
        local size = tonumber(line, 16)
        if not size or size > 1 << 20 then return false end
        server:send(line .. client:receive(size + 2))
    until size == 0
    return true
end

-- Only those that later puts would meet too: no right, no bucket, and no room.
local REFUSALS = { ["403"] = true, ["404"] = true, ["507"] = true }

core.register_service("mute", "tcp", function(client)
    local is_whole = true
    while is_whole do
        local line = client:getline()
        if line == "" then return end
        local server = core.tcp()
        server:settimeout(660)
        server:connect(client:get_var("txn.http"))
        is_whole = copy_request(client, server, line)
        local answer = is_whole and server:receive("*a")
        server:close()
        if answer and REFUSALS[answer:match("^HTTP/1%.1 (%d+)")] then return client:send(answer) end
    end
end)

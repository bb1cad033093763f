<?xml version="1.0" encoding="UTF-8"?>
<dmodule>
  <identAndStatusSection>
    <dmAddress>
      <dmAddressItems><dmTitle><techName>Bilge pump</techName></dmTitle></dmAddressItems>
    </dmAddress>
  </identAndStatusSection>
  <content>
    <procedure>
      <preliminaryRqmts>
        <reqSpares><noSpares/></reqSpares>
        <reqSupportEquips><toolRef toolNumber="T-17"/></reqSupportEquips>
      </preliminaryRqmts>
      <mainProcedure>
        <proceduralStep><para>Stop the motor.</para></proceduralStep>
        <proceduralStep><para>Lock the breaker.</para></proceduralStep>
        <proceduralStep><para>Tag the breaker.</para></proceduralStep>
        <proceduralStep><para>Open the plug.</para></proceduralStep>
      </mainProcedure>
    </procedure>
  </content>
</dmodule>
